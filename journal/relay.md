# A link that a host's peers share

The measurements that led to it are in [stewards-on-machines.md](stewards-on-machines.md).
