"""The cluster launcher and the proxy of the tests, the fault test and the benchmarks."""
