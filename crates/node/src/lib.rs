//! One node: writes, stamps, fences, catching up and calls between peers.
