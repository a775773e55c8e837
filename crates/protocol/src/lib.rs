//! Wire types, the HTTP client and certificates.
