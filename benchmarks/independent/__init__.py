"""A district heating simulator that shares no code with the product."""
