"""An adapter for each simulator. Each module defines `Fleet`, its `Workload`."""
