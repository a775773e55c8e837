//! The coordinator replica: blob store, round driver and HTTP API.
