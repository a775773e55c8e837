"""Times nights of a fleet whose nodes and agents run on any number of machines."""
