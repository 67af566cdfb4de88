package io.epochsink.system;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Regular expressions for the log lines of level ERROR that a test causes on purpose; see {@link LoggedErrorCheck}. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@interface ExpectedErrors {
    String[] value();
}
