/** The HTTP service that publishes and collects garbage. */
@NullMarked
package io.roost.writer.service;

import org.jspecify.annotations.NullMarked;
