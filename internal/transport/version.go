package transport

// ProtocolVersion is the only version of the peer protocol that this build accepts.
const ProtocolVersion = protocolVersion
