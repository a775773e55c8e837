"""Generates the index of the journal and the known issues, and checks the links of all documents."""
