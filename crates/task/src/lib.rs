//! Task files, log import and transitions.
