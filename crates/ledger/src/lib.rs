//! The pure state machine that enforces the five promises.
