"""District heating plants whose networks pandapipes solves."""
