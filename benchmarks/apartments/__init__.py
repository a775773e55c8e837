"""A second simulator of buildings, which shares no code or parameter with `generate --form buildings`."""
