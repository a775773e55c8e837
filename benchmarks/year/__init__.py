"""Simulates a year of days and nights, and compares each plant with its own operator."""

import os

# The plants already run in parallel. NumPy reads this when it is imported.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
