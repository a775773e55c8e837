//! Reference checks that score a candidate policy.
