"""Shows where the time of a night goes, with thousands of sites that replay real agents."""
