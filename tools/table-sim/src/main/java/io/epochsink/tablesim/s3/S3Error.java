package io.epochsink.tablesim.s3;

import io.epochsink.tablesim.http.Response;

/** An error response of the S3 API. */
final class S3Error extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;

    S3Error(int status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
    }

    static Response createInjectedResponse(int status) {
        String code = switch (status) {
            case 403 -> "AccessDenied";
            case 404 -> "NoSuchKey";
            case 409 -> "ConditionalRequestConflict";
            case 429, 503 -> "SlowDown";
            default -> status < 500 ? "InvalidRequest" : "InternalError";
        };
        return new S3Error(status, code, "Injected fault").toResponse();
    }

    Response toResponse() {
        return new Xml("Error")
                .addElement("Code", code)
                .addElement("Message", String.valueOf(getMessage()))
                .toResponse(status);
    }
}
