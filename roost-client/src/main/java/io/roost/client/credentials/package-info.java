/** Tokens and TLS contexts that follow their files. Internal to Roost. */
@NullMarked
package io.roost.client.credentials;

import org.jspecify.annotations.NullMarked;
