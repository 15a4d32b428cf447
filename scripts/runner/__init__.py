"""What `scripts/test` runs."""

import os
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CORES = int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))
