"""A black-box fault test: recording clients, fault injection and a history checker. See README.md."""
