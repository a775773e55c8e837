"""Timings of commands, limits and slow sites."""
