/**
 * Mutual TLS and roles for every port of a cluster. A certificate's URI subject alternative names state what its holder
 * may do; see docs/security.md.
 */
package io.epochsink.protocol.security;
