//! Site policies, their estimated gain, and the fleet check.
