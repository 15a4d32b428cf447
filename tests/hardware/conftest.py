"""Emulated machines. What they need from Debian is unpacked in build-hardware/, and nothing is installed."""
import pathlib
import subprocess

CHECKOUT = pathlib.Path(__file__).parents[2]
SCRATCH = CHECKOUT / "build-hardware"


def shell(script: str, folder: pathlib.Path) -> str:
    folder.mkdir(parents=True, exist_ok=True)
    done = subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=folder,
                          capture_output=True, text=True)
    assert done.returncode == 0, done.stdout[-2000:] + done.stderr[-4000:]
    return done.stdout


def unpack(architecture: str, *packages: str) -> pathlib.Path:
    """Gives a folder with the files of these packages. For a metapackage it takes the dependency."""
    folder = SCRATCH / architecture
    apt = (f"-o APT::Architecture={architecture} -o APT::Architectures={architecture} "
           "-o Dir::State::Lists=$PWD/lists -o Dir::State::status=/dev/null "
           "-o Dir::Cache::pkgcache= -o Dir::Cache::srcpkgcache=")
    if not (folder / "root").exists():
        shell(f"""
            mkdir -p lists/partial; apt-get -qq {apt} update
            for package in {' '.join(packages)}; do
              if apt-cache {apt} show "$package" | grep -i '^Description.*meta-package' >/dev/null; then
                package=$(apt-cache {apt} depends "$package" | awk '/Depends/ && !seen++ {{ print $2 }}')
              fi
              apt-get -qq {apt} download "$package"
            done
            for archive in *.deb; do dpkg-deb --extract "$archive" unpacking; done
            rm -r lists ./*.deb; mv unpacking root""", folder)
    return folder / "root"
