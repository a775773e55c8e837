"""Benchmarks that run as modules from the repository root."""
