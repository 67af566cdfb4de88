/** The three catalog calls that epochsink makes: load, create, and a commit that is sent exactly as it was built. */
package io.epochsink.table.catalog;
