/** A small asynchronous HTTP server and client on Netty. */
package io.epochsink.tablesim.http;
