/** What the three front ends share: query entry points and metrics. */
@NullMarked
package io.roost.reader.service;

import org.jspecify.annotations.NullMarked;
