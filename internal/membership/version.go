package membership

// ProtocolVersion is the only version of the membership protocol that this build accepts.
const ProtocolVersion = protocolVersion
